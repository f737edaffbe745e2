package pagestore

import (
	"maps"
	"slices"
)

func (f *sharedUndoFile) countImages() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return int64(f.slotCount) - int64(len(f.freeSlots))
}

// shrinkFile moves the images to the first slots and truncates the file, if at least half of its slots are free,
// or any and isUrgent is set. The caller holds checkpointLock. After an error every image is still readable.
func (f *sharedUndoFile) shrinkFile(pageSize int, isUrgent bool) (err error) {
	f.mutex.Lock()
	usedCount := f.slotCount - uint32(len(f.freeSlots))
	if f.file == nil || len(f.freeSlots) == 0 || (usedCount > f.slotCount/2 && !isUrgent) {
		f.mutex.Unlock()
		return nil
	}
	isTruncated := func(slot uint32) bool { return slot >= usedCount }
	targetSlots := slices.DeleteFunc(slices.Clone(f.freeSlots), isTruncated)
	f.freeSlots = slices.DeleteFunc(f.freeSlots, func(slot uint32) bool { return !isTruncated(slot) })
	groups := slices.Collect(maps.Keys(f.groups))
	f.hasWriter = true
	f.mutex.Unlock()
	defer f.endWrite(pageSize)

	buffer := make([]byte, pageSize)
	for index := 0; index < len(groups) && err == nil; index++ {
		targetSlots, err = f.moveImages(groups[index], usedCount, targetSlots, buffer)
	}

	f.slotLock.Lock()
	defer f.slotLock.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.freeSlots = append(f.freeSlots, targetSlots...); err == nil {
		err = f.file.Truncate(computeDataSize(usedCount, pageSize))
	}
	if err == nil {
		f.slotCount, f.freeSlots = usedCount, slices.DeleteFunc(f.freeSlots, isTruncated)
	}
	return err
}

// moveImages moves the images of group at or above slotLimit to targetSlots, and returns the slots that remain.
func (f *sharedUndoFile) moveImages(group, slotLimit uint32, targetSlots []uint32, buffer []byte) ([]uint32, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, image := range f.groups[group] {
		if image.slot < slotLimit {
			continue
		}
		if err := readStored(f.file, buffer, computeDataSize(image.slot, len(buffer))); err != nil {
			return targetSlots, err
		}
		if _, err := f.file.WriteAt(buffer, computeDataSize(targetSlots[0], len(buffer))); err != nil {
			return targetSlots, err
		}
		f.groups[group][index].slot, targetSlots = targetSlots[0], targetSlots[1:]
		f.freeSlots = append(f.freeSlots, image.slot)
	}
	return targetSlots, nil
}
