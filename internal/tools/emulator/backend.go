package emulator

import (
	"io"

	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

// backend holds a server's objects. Unless stated, its methods behave as those of diskstore.Store.
type backend interface {
	Stage(write func(io.Writer) error) (*diskstore.Object, error)
	Discard(object *diskstore.Object)
	Put(name string, next *diskstore.Object, check func(current *diskstore.Object) error) error
	Scan(start string, visit func(name string, object *diskstore.Object) (nextStart string)) error
	ReadUsage() (map[string]diskstore.Usage, error)
	Close() error
	// openObject returns fs.ErrNotExist if name is absent.
	openObject(name string) (objectReader, error)
	// deleteObjects calls beforeDelete for each of names that exists.
	deleteObjects(names []string, beforeDelete func(name string, current *diskstore.Object)) error
}

type contentReader interface {
	CopyRange(destination io.Writer, offset, length int64) error
	io.Closer
}

// objectReader reads one version of an object.
type objectReader struct {
	*diskstore.Object
	contentReader
}

type diskBackend struct{ *diskstore.Store }

func (b diskBackend) openObject(name string) (objectReader, error) {
	reader, err := b.OpenReader(name)
	if err != nil {
		return objectReader{}, err
	}
	return objectReader{reader.Object, reader}, nil
}

func (b diskBackend) deleteObjects(names []string, beforeDelete func(string, *diskstore.Object)) error {
	for _, name := range names {
		if current, err := b.Get(name); err == nil {
			beforeDelete(name, current)
		}
	}
	return b.Delete(names...)
}
