package fault

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

func mountTmpfs(directory string, size int) error {
	return unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%d,mode=700", size))
}

// unmountTmpfs succeeds even while a child between fork and exec holds a file open.
func unmountTmpfs(directory string) error { return unix.Unmount(directory, unix.MNT_DETACH) }

// The sizes and offsets of sock_diag(7), including the netlink header.
const (
	diagRequestSize     = unix.SizeofNlMsghdr + 56
	diagSocketIDOffset  = unix.SizeofNlMsghdr + 8
	diagInodeOffset     = unix.SizeofNlMsghdr + 68
	diagMaxResponseSize = 4096
)

// findPeerSocket returns the inode of the other end of an IPv4 loopback connection.
func findPeerSocket(connection net.Conn) (uint32, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	socket := os.NewFile(uintptr(descriptor), "sock_diag")
	defer socket.Close()
	if _, err := socket.Write(encodeDiagRequest(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))); err != nil {
		return 0, err
	}
	response := make([]byte, diagMaxResponseSize)
	if _, err := socket.Read(response); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(response[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("sock_diag found no socket with the address %s", connection.RemoteAddr())
	}
	return binary.NativeEndian.Uint32(response[diagInodeOffset:]), nil
}

func encodeDiagRequest(source, destination *net.TCPAddr) []byte {
	request := make([]byte, diagRequestSize)
	binary.NativeEndian.PutUint32(request, diagRequestSize)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	copy(request[unix.SizeofNlMsghdr:], []byte{unix.AF_INET, unix.IPPROTO_TCP})
	socketID := request[diagSocketIDOffset:]
	binary.BigEndian.PutUint16(socketID, uint16(source.Port))
	binary.BigEndian.PutUint16(socketID[2:], uint16(destination.Port))
	copy(socketID[4:], source.IP.To4())
	copy(socketID[20:], destination.IP.To4())
	binary.NativeEndian.PutUint64(socketID[40:], ^uint64(0)) // INET_DIAG_NOCOOKIE
	return request
}

func hasSocket(pid int, inode uint32) bool {
	directory, expected := fmt.Sprintf("/proc/%d/fd", pid), fmt.Sprintf("socket:[%d]", inode)
	entries, _ := os.ReadDir(directory) // A process that has exited has no socket.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		target, _ := os.Readlink(filepath.Join(directory, entry.Name()))
		return target == expected
	})
}
