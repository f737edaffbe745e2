package timeslice

import (
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// IdleWaiter lets one goroutine wait until a core has nothing else to run, or for about 10 ms. It is woken through
// the network poller, which the runtime calls only then. runtime.Gosched would keep the cores from polling at all.
type IdleWaiter struct{ event *os.File }

// NewIdleWaiter returns an IdleWaiter, which holds a descriptor until it is closed.
func NewIdleWaiter() IdleWaiter {
	descriptor, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC) // WaitUntilIdle meets the error as a nil file.
	return IdleWaiter{os.NewFile(uintptr(descriptor), "idle event")}
}

// WaitUntilIdle returns after the runtime's next poll of the network. Without a descriptor it sleeps briefly.
func (w IdleWaiter) WaitUntilIdle() {
	raw, err := w.event.SyscallConn()
	if isSignaled := false; err == nil {
		err = raw.Read(func(descriptor uintptr) (isDone bool) {
			if isSignaled {
				return true
			}
			// Each write is an event for the edge-triggered poller. The count cannot reach its limit of 2^64.
			_, err := unix.Write(int(descriptor), binary.NativeEndian.AppendUint64(nil, 1))
			isSignaled = true
			return err != nil
		})
	}
	if err != nil {
		time.Sleep(time.Millisecond)
	}
}

// Close releases the descriptor.
func (w IdleWaiter) Close() { _ = w.event.Close() }
