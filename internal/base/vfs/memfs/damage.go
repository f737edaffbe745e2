package memfs

import (
	"io/fs"
	"syscall"
)

// Image is an immutable copy of a disk's files. It shares their blocks.
type Image struct{ root *inode }

// CaptureImage returns the files as processes see them now, synced or not.
func (d *Disk) CaptureImage() Image {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return Image{d.root.copyCachedTree()}
}

// RestoreImage kills every process and replaces all files with those of image.
func (d *Disk) RestoreImage(image Image) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reboot(image.root.copyCachedTree())
}

// Erase kills every process and removes all files.
func (d *Disk) Erase() { d.RestoreImage(Image{newDirectory()}) }

// Clone returns an independent disk of the default capacity with the files of CaptureImage.
func (d *Disk) Clone() *Disk {
	clone := NewDisk(0)
	clone.reboot(d.CaptureImage().root)
	return clone
}

// CloneSynced is Clone without the data of failed fsyncs, which no further fsync would store.
func (d *Disk) CloneSynced() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := NewDisk(0)
	clone.reboot(d.root.copyTree(func(n *inode) map[string]*inode { return n.entries }, (*inode).getSyncedContent))
	return clone
}

// ListFiles returns the absolute path of every file, in a fixed order.
func (d *Disk) ListFiles() (paths []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root.visitFiles("/", func(path string, _ *inode) { paths = append(paths, path) })
	return paths
}

// FindDataEnd returns the offset after the last byte that is not zero: the used part of a preallocated file.
func (d *Disk) FindDataEnd(path string) (end int64, err error) {
	err = d.accessFile(path, func(file *inode) error {
		end = file.cached.findDataEnd()
		return nil
	})
	return end, err
}

// FlipByte inverts one byte on the disk and in the page cache. Open handles see it.
func (d *Disk) FlipByte(path string, offset int64) error {
	return d.accessFile(path, func(file *inode) error {
		if offset < 0 || offset >= file.cached.size {
			return syscall.EINVAL
		}
		if !file.cached.isAllocated(offset / blockSize) {
			d.usedBlocks++
		}
		for _, version := range []*content{&file.cached, &file.durable} {
			if value := make([]byte, 1); version.readAt(value, offset) == 1 {
				version.writeInBlock([]byte{^value[0]}, offset)
			}
		}
		return nil
	})
}

// RestoreFile durably gives the file at path the content that it has in image. Open handles see it.
func (d *Disk) RestoreFile(image Image, path string) error {
	return (&Disk{root: image.root}).accessFile(path, func(source *inode) error {
		return d.accessFile(path, func(file *inode) error {
			d.usedBlocks += source.cached.countAllocated(0) - file.cached.countAllocated(0)
			file.cached, file.durable, file.unwritten = source.cached.clone(), source.cached.clone(), nil
			file.superseded = versions{}
			return nil
		})
	})
}

func (d *Disk) accessFile(path string, access func(*inode) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := d.findInode(path)
	if err == nil && file.isDirectory() {
		err = syscall.EISDIR
	}
	if err == nil {
		err = access(file)
	}
	if err != nil {
		return &fs.PathError{Op: "access", Path: path, Err: err}
	}
	return nil
}
