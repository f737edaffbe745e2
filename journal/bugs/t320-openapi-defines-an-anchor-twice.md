# t320. PyYAML cannot load the OpenAPI document

**Found by:** an independent tester, while writing a client in Python.

**Symptom:** `yaml.safe_load` failed on `/v1/openapi.yaml` with `found duplicate anchor 'database'`, also in 0.4.

**Cause:** Two anchors had one name. YAML permits that, and Go's parser accepts it.

**Fix:** The second has its own name.

**Test:** `TestOpenAPIDefinesEachAnchorOnce` in `server/api`.
