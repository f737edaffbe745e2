package devcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

const (
	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
	// minRandomPort leaves out the default ports of dev and of most other servers.
	minRandomPort = 10_000
	// A child that is between fork and exec holds its parent's sockets after they are closed,
	// so the ports of a cluster that has just stopped can be unavailable for a moment.
	portReleaseTimeout = time.Second
	portRetryInterval  = 10 * time.Millisecond
)

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func formatURL(port int) string { return "http://" + formatAddress(port) }

// portReservations keeps other clusters, in any process, from using a port while its child is down.
// Each reservation is an abstract Unix socket named after the port. Like the port, that name
// belongs to the network namespace, and the kernel releases it if this process crashes.
type portReservations struct {
	sockets []net.Listener
}

// assignPorts replaces each zero port, consecutively from firstPort or at random if
// that is 0, and reserves all ports. A changed firstPort reassigns every port.
func (r *portReservations) assignPorts(firstPort int, nodePorts, shardPorts []int) error {
	ports := slices.Concat(nodePorts, shardPorts)
	if firstPort != 0 && firstPort != ports[0] {
		clear(ports)
	}
	for index := range ports {
		if ports[index] == 0 {
			if firstPort == 0 {
				continue
			}
			ports[index] = max(firstPort, slices.Max(ports)+1)
		}
		if err := r.reserveFixedPort(ports[index]); err != nil {
			return err
		}
	}
	if err := r.assignRandomPorts(ports, listCandidatePorts(ephemeralRangePath)); err != nil {
		return err
	}
	copy(shardPorts, ports[copy(nodePorts, ports):])
	return nil
}

// listCandidatePorts returns the ports from minRandomPort in order of preference. Those in the ephemeral
// range that rangePath states come last, because an outgoing connection can take one while its child is down.
func listCandidatePorts(rangePath string) []int {
	firstEphemeral, lastEphemeral := readEphemeralRange(rangePath)
	var preferred, ephemeral []int
	for _, offset := range rand.Perm(math.MaxUint16 - minRandomPort + 1) {
		if port := minRandomPort + offset; port < firstEphemeral || port > lastEphemeral {
			preferred = append(preferred, port)
		} else {
			ephemeral = append(ephemeral, port)
		}
	}
	return append(preferred, ephemeral...)
}

// readEphemeralRange returns Linux's default range if path is unreadable.
func readEphemeralRange(path string) (firstPort, lastPort int) {
	content, _ := os.ReadFile(path) // Empty content fails the scan.
	if _, err := fmt.Sscan(string(content), &firstPort, &lastPort); err != nil {
		return 32_768, 60_999
	}
	return firstPort, lastPort
}

// assignRandomPorts replaces each zero in ports by the next of candidates that can be reserved.
func (r *portReservations) assignRandomPorts(ports, candidates []int) (err error) {
	for index := range ports {
		for ; ports[index] == 0; candidates = candidates[1:] {
			if len(candidates) == 0 {
				return errors.Join(errors.New("no free loopback port was found"), err)
			}
			if err = r.reservePort(candidates[0]); err == nil {
				ports[index] = candidates[0]
			}
		}
	}
	return nil
}

func (r *portReservations) reserveFixedPort(port int) error {
	for deadline := time.Now().Add(portReleaseTimeout); ; time.Sleep(portRetryInterval) {
		err := r.reservePort(port)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("port %d is not available; stop the process or dev cluster that uses it or choose another --port: %w", port, err)
		}
	}
}

func (r *portReservations) reservePort(port int) error {
	socket, err := net.Listen("unix", fmt.Sprintf("@bilberry-dev-port-%d", port))
	if err != nil {
		return err
	}
	if err := checkPortFree(port); err != nil {
		return errors.Join(err, socket.Close())
	}
	r.sockets = append(r.sockets, socket)
	return nil
}

func (r *portReservations) releasePorts() (err error) {
	for _, socket := range r.sockets {
		err = errors.Join(err, socket.Close())
	}
	r.sockets = nil
	return err
}

func checkPortFree(port int) error {
	// A child that is forked meanwhile would hold the port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", formatAddress(port))
	if err != nil {
		return err
	}
	return listener.Close()
}
