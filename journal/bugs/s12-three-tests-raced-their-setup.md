# s12. Three tests raced their setup

**Found by.** Continuous integration, at a load of 150.

The causes are from the logs and from reading. None was reproduced.

| Test | Symptom and cause | Fix |
|-|-|-|
| `TestTenantWithoutAnOwnerIsReportedUntilItIsClaimed` | No tenant became unprotected. The failover claimed it before the test had deleted its pack. | The store refuses the seal until that deletion. |
| `TestWrongRegionOnMinIONamesTheRightOne` | A request with the wrong region succeeded. MinIO serves before it has loaded its settings. | The test waits until MinIO names its region. |
| `TestConformance`, start-up check | Three probe objects remained after a check that took 5 s. A stalled attempt of a PUT can take effect after the deletion. Nothing reads such an object. | Each written key must have been deleted. The listing may keep at most one key for each request that the client repeated. |
