package engine

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/util/vfsutil"
	"github.com/ncruces/go-sqlite3/vfs"
)

// buildEmptyDatabase returns the file that SQLite writes for a database without a schema.
func buildEmptyDatabase(pageSize, autoVacuum int) ([]byte, error) {
	var content vfsutil.SliceFile
	name := "create-" + strconv.FormatUint(fileSystemCount.Add(1), 10)
	vfs.Register(name, singleFileSystem{&content})
	defer vfs.Unregister(name)
	sqlite, err := sqlite3.Open("file:database?nolock=1&vfs=" + name)
	if err != nil {
		return nil, err
	}
	const script = "PRAGMA synchronous=OFF; PRAGMA journal_mode=OFF; PRAGMA page_size=%d; PRAGMA auto_vacuum=%d; PRAGMA user_version=0"
	err = errors.Join(sqlite.Exec(fmt.Sprintf(script, pageSize, autoVacuum)), sqlite.Close())
	return content, err
}

// singleFileSystem is a SQLite VFS that has a database file and no journal.
type singleFileSystem struct{ file vfs.File }

func (s singleFileSystem) Open(_ string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if flags&vfs.OPEN_MAIN_DB == 0 {
		return nil, flags, sqlite3.CANTOPEN
	}
	return s.file, flags, nil
}

func (singleFileSystem) Delete(string, bool) error                   { return nil }
func (singleFileSystem) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (singleFileSystem) FullPathname(name string) (string, error)    { return name, nil }
