# What `load` remembers, and when it asks

**Clients and operators.** Where the same bytes can be old rows or new ones, `load` refuses them and names the word that
lets it go on.

## The problem

`load` knows a file by its rows. Independent tests found that it then skipped a second correction, applied an extract
twice, and lost a keyed source's era in a copy, each time with success. In the first two, two identical inputs need
different results.

## A file that is skipped

| Option | Outcome |
|---|---|
| Apply it again | Not built. A command that is repeated after a failure would undo later corrections. |
| Tell the same file from a new one by its name and time | Chosen only to decide whether to ask. To decide whether to apply it, a copy of a folder would count twice. |
| Fail if any skipped row no longer stands | Not built. One unlink would fail every later load of a growing folder, and a script of daily files could not find its place after a restore. |
| Always ask about unlinks, and about links if the command names nothing but loaded files, or if the file has another path or time than the one that was loaded | Chosen. A folder, an `--at` and a restore each show that old files are expected. |

The job keeps sums, so a removal from a pair that is still linked shows nothing by itself. The pair is therefore also
read as of the file's own epoch, and passes if it has not changed. Once that epoch has expired, such a file is refused.

The first refusal named one way on, a new `--tag`, which harmed whoever was only repeating a command. It now names
`--skip-loaded` too. We did not pass over a folder's old unlinks whenever a new file lies beside them, since a folder
that is emptied each day may hold a second correction. Storing the state of a file's pairs would spare a late repeat the
option. That is not built: each first load with removals would have to look them up, and older loads would have none.

## A file that may be a part of another

Refusing every later load of links would remove all guessing. We refuse only those that a sample cannot clear, which is
as safe for an extract, and lets days of about one size through. `--allow-overlap` could have been the word. But a
script would then give it always, and lose the checks that catch a sorted copy. So `--new` turns off only this refusal.

Two files that share under half of their rows still pass, unless a column tells that they share events. The links 0 to
4,999 and then 4,500 to 9,499 may be two exports that overlap, whose shared pairs count once. They may as well be two
days on which 500 customers came back, whose pairs count twice. The second is the ordinary daily load, so a refusal of
any shared row would put `--new` into every script, where it would excuse the first too.

`experiments/every-later-load-needs-a-word.patch` tried the rule that needs no sample: every later load of links takes
`--new` or `--key`. It refuses those two exports. It also failed 6 other tests of 53, among them
`test_a_days_payments_are_taken_after_a_long_history_of_the_same_pairs`, which is the ordinary daily load.
`test_known_bug_files_that_share_a_few_of_their_rows_are_both_applied` has the two files that both histories give.

## A keyed source's era and key

| Option | Outcome |
|---|---|
| Keep them in the job, as rows of a source of their own | Not built. Any horizon makes each epoch search a part of the keys, both clients would have to send them, and sources from 0.6 would have none. |
| Have `load` work the era out from an export's versions | Not built. A user's own versions may have 32 digits too, and the key's columns would still be lost. |
| Export the bookmarks with the horizons | Chosen. They are exact, and exist for old sources. Only `load` restores them. |

## Marks of deletion in other languages

This is not fixed. A build of `load` that refused every unread column until it was named failed 19 of 126 tests of
loading, among them `test_ordinary_files_are_taken`. It would not have covered HTTP, Python or the connector, and the
only option that names a column also turns off the check of its cells. Remembering the answer spares later loads, but
not the first one of each documented program. `geloescht` and `geprueft` hold the same cells, so no rule on cells can
tell them apart. What is left is to declare each source once, for every way in.

A second reader agreed. The two files differ only in a word, so whatever tells them apart is a dictionary, and the next
language or abbreviation passes it. To refuse only the columns of two values would still refuse `geprueft` and
`is_fraud`, and pass a date of deletion.
