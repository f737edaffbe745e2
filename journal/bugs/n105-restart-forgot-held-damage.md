# n105. A restart forgot damage to a held object

**Found by:** an independent tester

**Symptom.** A source's owner found a damaged held object, and restarted before it had notified the fork. The fork stayed protected.

**Cause.** The finding was one flag in memory. It was also never cleared, so every fork whose base was held later stopped sharing.

**Fix.** From format 3 on, the manifest marks the pins that were held at the time with `path_damaged`, and any owner notifies their forks.

**Test.** `TestNotificationOfHeldDamageOutlastsARestartAndSparesLaterPins` in `internal/backup`.
