# The guard on 250 machines depends on its placement

**Open.** It is a fault of the test, and not of the product.

**How it showed.** With format 17, `announcements_are_as_quick_as_they_were_on_250_machines_of_one_core` failed. Its
checkpoint was 10 epochs old, and the bound is 9.

**Cause.** A new cluster wrote its format to disk twice, first as 16 and then as 17. That shifted the start by a moment,
and other machines got the workers. The simulated machines differ in speed, and the slowest member decides how long a
save takes. The bounds fit only some placements: at e2d11313, three of seeds 0 to 4 exceed them.

**What we did.** The bounds and the seed are unchanged. A new cluster now writes its format once, which gives each of
those seeds its earlier placement. That allows a fair comparison, over 12 epochs:

| Seed | 0 | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|--:|
| The checkpoint's age at e2d11313 | 8 | 7 | 9 | 12 | 8 |
| With format 17 | 8 | 7 | 8 | 12 | 8 |
| The median in ms at e2d11313 | 251 | 271 | 353 | 337 | 350 |
| With format 17 | 259 | 248 | 432 | 360 | 347 |

**A wrong guess.** In the failing run, a third of one member's messages were probes. But with a half or a third as many
probes, the checkpoint was as old.

**What is left.** Any change to the timing of a start can fail this test again. Compare several seeds before and after,
as above. The test should fix the placement, or time several.
