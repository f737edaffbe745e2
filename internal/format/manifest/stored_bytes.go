package manifest

// SumStoredBytes returns the size of the snapshots and segments of generations.
func SumStoredBytes(generations []Generation) (byteCount int64) {
	for _, generation := range generations {
		if generation.Snapshot != nil {
			byteCount += generation.Snapshot.StoredBytes
		}
		for _, segment := range generation.Segments {
			for _, object := range segment.Objects {
				byteCount += object.Size
			}
		}
	}
	return byteCount
}
