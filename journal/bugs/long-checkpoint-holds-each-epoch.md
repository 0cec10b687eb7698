# Late in a long checkpoint, each epoch was held back until its close

**Fixed.** A member no longer stays paused while the open epoch has a batch and its close is expected within 3 s.

## What happened

A member pauses after each closed epoch, so that it can still cut a checkpoint there. It went on at once, unless the
epochs since the last cut had taken over 10 s in all. Steady input reaches that sum too, if a save is slow: on 128
machines it did at epoch 32. Each epoch was then neither fed nor begun until its close, and took about 300 ms longer,
until the seal at epoch 65.

The wait gained nothing. A member offers a cut only after 3 s without a close, and a close came every second.

## The fix, and its price

The pause now ends if closes are steady and the next is near. That close brings a cut of its own. Dropping the 10 s rule
altogether fails 12 stories of loads that would stay unsaved.

If steady input stops in the middle of an epoch, the epochs since the last cut now stay unsaved until the next close.
That is no more than a failure would have repeated just before the input stopped.

The story is `steady_input_is_computed_before_its_close_however_long_a_save_takes`. In virtual time the old behaviour,
once it has begun, costs 43 ms an epoch on 16 machines (`--full-saves --plant pause-until-close`). An ordinary run there
never gets as far as 10 s, so its figures are unchanged.
