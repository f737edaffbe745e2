package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// userACL is the kernel's encoding of "user::rw-, user:1000:rw-, group::---, mask::rw-, other::---".
const userACL = "\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x06\x00\xe8\x03\x00\x00" +
	"\x04\x00\x00\x00\xff\xff\xff\xff" + "\x10\x00\x06\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"

func TestReplacedOutputFileKeepsItsACL(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shop.db")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	if err := unix.Setxattr(path, aclAttribute, []byte(userACL), 0); err != nil {
		t.Skip("the file system has no ACLs:", err)
	}
	require.NoError(t, ReplaceOutputFile(OS, path, func(File) error { return nil }))
	acl := make([]byte, len(userACL))
	_, err := unix.Getxattr(path, aclAttribute, acl)
	require.NoError(t, err)
	require.Equal(t, userACL, string(acl))
}
