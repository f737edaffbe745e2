package agent

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/chain"
)

// pageHashes holds chain.HashPage of every page as the tenant will have it. It is a mapped file, so that it takes
// no heap and outlasts the process. It is never synced: its sum shows whether it matches the spool.
type pageHashes struct {
	path    string
	mapping []byte
	count   uint32
	sum     chain.Checksum
}

// load uses the first count hashes of the file.
func (h *pageHashes) load(count uint32) error {
	if err := h.reserve(count); err != nil {
		return err
	}
	h.count, h.sum = count, chain.Checksum{}
	for page := range count {
		h.sum = h.sum.Add(h.get(page + 1))
	}
	return nil
}

func (h *pageHashes) close() error {
	mapping := h.mapping
	if h.mapping, h.count, h.sum = nil, 0, (chain.Checksum{}); mapping == nil {
		return nil
	}
	return unix.Munmap(mapping)
}

// reserve allocates the hashes of count pages, so that a full disk gives an error instead of SIGBUS.
func (h *pageHashes) reserve(count uint32) (err error) {
	size := int(count) * chain.ChecksumSize
	if size <= len(h.mapping) {
		return nil
	}
	size = (size + size/4 + os.Getpagesize()) &^ (os.Getpagesize() - 1)
	file, err := os.OpenFile(h.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err = unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); errors.Is(err, unix.EOPNOTSUPP) {
		err = file.Truncate(int64(size))
	}
	if err != nil {
		return &fs.PathError{Op: "allocate", Path: h.path, Err: err}
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return &fs.PathError{Op: "mmap", Path: h.path, Err: err}
	}
	if h.mapping != nil {
		err = unix.Munmap(h.mapping)
	}
	h.mapping = mapping
	return err
}

// get returns zero beyond the last page.
func (h *pageHashes) get(page uint32) chain.Checksum {
	if page > h.count {
		return chain.Checksum{}
	}
	return chain.DecodeChecksum(h.mapping[int(page-1)*chain.ChecksumSize:])
}

// set needs a reserved page.
func (h *pageHashes) set(page uint32, hash chain.Checksum) {
	h.sum = h.sum.Sub(h.get(page)).Add(hash)
	if page > h.count {
		clear(h.mapping[int(h.count)*chain.ChecksumSize : int(page)*chain.ChecksumSize])
		h.count = page
	}
	hash.Append(h.mapping[int(page-1)*chain.ChecksumSize:][:0])
}

func (h *pageHashes) truncate(count uint32) {
	for ; h.count > count; h.count-- {
		h.sum = h.sum.Sub(h.get(h.count))
	}
}
