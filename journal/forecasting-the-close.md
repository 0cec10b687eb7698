# Forecasting the close

**Progress and the engine.** The leader tells the members how an epoch will close while its last batches are still being
stored.

## The problem

On 128 real machines the members ended an epoch's input 38 to 45 ms after it was due. The last batches' rows had reached
their feeders after 12 to 23 ms. The rest went on storing them (18 ms), on waiting for an entry, and on sending that.

## Options

| Option | Verdict |
|---|---|
| Gather the confirmations better | A random model with the traces' hops and syncs gave 14.8 ms a store against 14.7. It saves [packets](shared-relays.md), and no time. |
| Wait for five eighths of the holders, not three quarters | By the traces that gains 2 ms, and doubles the taker's bytes. Not built. |
| Feed each batch as soon as it is pushed | Every hedged or abandoned batch would then be a wrong guess, and cost every replica a recovery. |
| Choose each batch's feeder by its id, so that any copy will do | It survives a dead taker, but a blob of many batches must then be pushed in pieces. Not built. |
| **Have the leader forecast the closing entry, and keep to it** | Chosen. |

A taker tells the leader of each blob as soon as it is coded. Once the votes are in, and those blobs would close the
epoch, the leader sends out their list and the time of the close. It then logs no more commands until their descriptors
have come, and puts those first. So a hedged copy, a stray batch or a forced close cannot make the forecast wrong.
Safety still rests only on [each member's check](starting-early.md) against the final epoch.

## What it gains

| Median ms | Without | With |
|---|--:|--:|
| In all, on 128 machines in virtual time (one seed, 10 epochs) | 123 | 104 |
| The same on 250 of one core, with no checkpoint being saved | 397 | 372 |
| Until the input ends, on 128 real machines with `payments` (two and four traced epochs) | 44 | 19 to 25 |

The second row is within that set-up's noise. The real runs were on different machines, with other changes between them.

## What it costs

A forecast is wrong if the leader changes before the entry is logged, or if a last batch takes over a second to store.
Each replica then gets a new generation. That window is about 25 ms of each epoch, so about one death of a taker in
forty now costs a recovery, where it cost a retry. A slow last batch can also no longer be overtaken by its hedge.

So there is no forecast for 5 s after any blob has taken over 300 ms, nor for ten minutes after a wrong one, nor while
an earlier epoch is unannounced. Closes by a timer, and votes that name no batches, are not forecast.

## Tests

The stories are in the cluster's `guesses.rs`. `sim cluster --forecasts` silences takers just after their
batches are forecast, and must catch the planted `unchecked-guess`.
