//go:build !linux

package fault

import (
	"errors"
	"net"
)

var errRequiresLinux = errors.New("a check of a local cluster requires Linux; pass --cluster to check a running one")

func mountTmpfs(string, int) error { return errRequiresLinux }

func unmountTmpfs(string) error { return errRequiresLinux }

func findPeerSocket(net.Conn) (uint32, error) { return 0, errRequiresLinux }

func hasSocket(int, uint32) bool { return false }
