# Review of relaxed rules and replaced tests

- **Files in `salvaged/`.** The last-copy oracle accepted one as the remaining copy, but did not judge its later
  removal or replacement. It now does.
- **The store after each undo step.** Unchanged. Only damage within the evidence window is undone, and the action
  applies to every state.
- **`early_expiry` after an unanswered creation.** Unchanged. A new case shows that a tenant that was seen live is not
  excused. The retention counts from the call, as for an unanswered deletion, not from the later recovery.
- **Header fuzzing.** The importer's fuzz test had lost the file size. It again requires whole pages, and now also
  the header's page count.
- **The fake store of the lag test** assumed that the client replaces an unanswered PUT within 2 s. That was tested
  only for an outage of 10 s, and omitted the client's allowance of 1 µs per byte. With it, the lag recovers in 2.8 to
  2.9 s. The bound is now tested for outages of up to 120 s.
