# w323, w619. Commands upload without the cluster's encryption

**Found by.** Two independent testers.

**Symptom.** `store mirror`, `store promote`, `store repair` and `cluster recover` uploaded with the bucket's default, which may be no encryption.

**Cause.** Three places built store options, and none set the encryption. Nothing recorded the nodes' setting.

**Fix.** `openStoreURL` builds the options of every command from the same variables. Each node writes its setting to the cluster record once, and the four commands refuse a weaker one. Copying the recorded key was rejected, since another region needs its own. Comparing the encryption that the store reports was rejected too: it includes a bucket's default, and not every store reports it.

**Cost.** One more read of the cluster record at the start of those commands. A mirror that is already running does not notice a later change of the nodes' setting.

**Tests.** `TestCommandsRefuseWeakerEncryptionThanTheClusters`, `TestUploadsOfACommandHaveTheKeyOfTheirStore`, `TestRecordHasTheEncryptionOfTheNodeThatStartedLast`.
