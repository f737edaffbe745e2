package pagestore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// undoImage locates the image that page has at txid.
type undoImage struct {
	txid chain.Txid
	// hash is the low half of the page's hash.
	hash           uint64
	page, slot     uint32
	referenceCount uint32
}

// sharedUndoFile holds the undo images of all states that have no undo file of their own, and each image only once.
//
// A state's image of a page is the first one at or after its txid. That stays the same image while the state refers
// to it, because checkpoints save newer states first: each state in between already has an image of the page.
type sharedUndoFile struct {
	// slotLock is held for reading from the lookup of a slot to the end of its read. It is taken before mutex.
	slotLock sync.RWMutex
	// mutex is not held while an image is read or written, except by moveImages.
	mutex sync.Mutex
	// file is a temporary array of page-sized slots. It is nil while there is no image and no writer.
	file      vfs.File
	space     *resource.Reservation
	hasWriter bool
	slotCount uint32
	freeSlots []uint32
	// groups has the images of each group of pages, ordered by page and txid.
	groups map[uint32][]undoImage
}

// searchLocked returns the images of the group of page, and the index of its first image at or after txid.
func (f *sharedUndoFile) searchLocked(page uint32, txid chain.Txid) ([]undoImage, int) {
	images := f.groups[page/groupSize]
	index, _ := slices.BinarySearchFunc(images, txid, func(image undoImage, txid chain.Txid) int {
		return cmp.Or(cmp.Compare(image.page, page), cmp.Compare(image.txid, txid))
	})
	return images, index
}

// beginWrite reserves the space of imageCount images. The caller holds checkpointLock, and calls endWrite even after an error.
func (f *sharedUndoFile) beginWrite(s *Store, imageCount int) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasWriter = true; f.file == nil {
		name := generateTemporaryName()
		file, err := s.directory.openFile(name, os.O_CREATE|os.O_EXCL)
		if err != nil {
			return err
		}
		if err := s.directory.removeFile(name); err != nil {
			return errors.Join(err, file.Close())
		}
		f.file, f.space, f.groups = file, s.options.Disk.NewReservation(s.options.Owner), map[uint32][]undoImage{}
	}
	totalBytes := computeDataSize(f.slotCount+uint32(max(0, imageCount-len(f.freeSlots))), s.pageSize)
	return f.space.ResizeWithPriority(selectUndoPriority(totalBytes), totalBytes)
}

func (f *sharedUndoFile) endWrite(pageSize int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	storedBytes := computeDataSize(f.slotCount, pageSize)
	f.space.Record(storedBytes, storedBytes)
	f.hasWriter = false
	f.closeIfUnusedLocked()
}

func (f *sharedUndoFile) closeIfUnusedLocked() {
	if f.file != nil && !f.hasWriter && len(f.groups) == 0 {
		_ = f.file.Close() // Nothing in it is needed.
		f.space.Release()
		f.file, f.slotCount, f.freeSlots, f.groups = nil, 0, nil, nil
	}
}

// writeImage follows beginWrite. It adds an image with one reference, even if it returns an error.
func (f *sharedUndoFile) writeImage(page uint32, txid chain.Txid, data []byte, hash chain.Checksum) error {
	f.mutex.Lock()
	file, image := f.file, undoImage{txid: txid, hash: hash.Lo, page: page, slot: f.slotCount, referenceCount: 1}
	if last := len(f.freeSlots) - 1; last >= 0 {
		image.slot, f.freeSlots = f.freeSlots[last], f.freeSlots[:last]
	} else {
		f.slotCount++
		defer f.space.AddWritten(int64(len(data)))
	}
	images, index := f.searchLocked(page, txid)
	f.groups[page/groupSize] = slices.Insert(images, index, image)
	f.mutex.Unlock()
	_, err := file.WriteAt(data, computeDataSize(image.slot, len(data)))
	return err
}

// addReferences makes the state at txid refer to a newer state's images of pages.
func (f *sharedUndoFile) addReferences(pages pageSet, txid chain.Txid) {
	for page := range pages.iteratePages {
		f.mutex.Lock()
		images, index := f.searchLocked(page, txid)
		images[index].referenceCount++
		f.mutex.Unlock()
	}
}

// releaseReferences ends the references of the state at txid to its images of pages.
func (f *sharedUndoFile) releaseReferences(pages pageSet, txid chain.Txid) {
	for page := range pages.iteratePages {
		f.mutex.Lock()
		images, index := f.searchLocked(page, txid)
		if images[index].referenceCount--; images[index].referenceCount == 0 {
			f.freeSlots = append(f.freeSlots, images[index].slot)
			if f.groups[page/groupSize] = slices.Delete(images, index, index+1); len(images) == 1 {
				delete(f.groups, page/groupSize)
			}
			f.closeIfUnusedLocked()
		}
		f.mutex.Unlock()
	}
}

// sharedUndoReader reads the images that state refers to in its Store's sharedUndoFile.
type sharedUndoReader struct{ state *viewState }

// readBlock fills pages and returns ErrDamaged unless each page matches its hash.
func (r sharedUndoReader) readBlock(pages block) error {
	f := &r.state.store.sharedUndo
	f.slotLock.RLock()
	defer f.slotLock.RUnlock()
	for index := range pages.count {
		page, data := pages.getNumber(index), pages.getPage(index)
		f.mutex.Lock()
		images, imageIndex := f.searchLocked(page, r.state.position.Txid)
		file, image := f.file, images[imageIndex]
		f.mutex.Unlock()
		if err := readStored(file, data, computeDataSize(image.slot, pages.pageSize)); err != nil {
			return err
		}
		hash := chain.HashPage(page, data)
		if hash.Lo != image.hash {
			return fmt.Errorf("%w: the undo image of page %d in %s does not match its hash", ErrDamaged, page, file.Name())
		}
		pages.setHash(index, hash)
	}
	return nil
}
