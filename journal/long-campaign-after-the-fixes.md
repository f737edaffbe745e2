# The long campaign after the fixes

`make check-long` has not passed since the [fixes](bugs), and no run of it was completed. No judged history had a lost write or wrong content.

| Run | Result |
|-|-|
| `b3912ba`, eight clusters at a time beside other work, at a load above 250; interrupted | All seven judged clusters timed out in `verify` and missed their coverage. One showed [s11](bugs/s11-published-point-called-not-backed-up.md). |
| `6c2304e`, eight clusters on an idle machine; interrupted after 10 minutes | Two were judged. They missed only their coverage, with 31 and 59 of 77 faults. |
| `59e7aa3`, three clusters with the same flags, beside the next row's | All failed: one by s11, one with 76 of 77 faults, and one by the slow `verify` below. |
| `ad6a748`, three clusters | Two passed. One reported the same damage again after `verify`. |

In the last two runs the median `verify` took 1.9 s and 1.8 s, a fork 2.5 s and 1.2 s, and an in-place restore 2.1 s and 1.2 s.

**Undiagnosed.** A busy tenant had lost a segment. For a minute every `verify` of it exceeded the client's 15 s, also after its repair, while moves and compactions of it were requested and timed out too. Other tenants' took 1 to 7 s. The short campaign failed in the same way once, at a load of 150. The search of packs ([n104](bugs/n104-packs-deleted-after-their-segment-is-lost.md)) and the repeated review of damage marks are new work on that path; neither has been profiled.
