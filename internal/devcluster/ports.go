package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
)

// Free ports are chosen below the kernel's ephemeral range, so that no outgoing
// connection takes the port of a process while that process is down.
const (
	minFreePort = 10_000
	maxFreePort = 32_767
)

const maxPortAttemptCount = 200

// chosenPorts keeps concurrent clusters of this process from choosing one port before either listens on it.
var chosenPorts sync.Map

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func formatURL(port int) string { return "http://" + formatAddress(port) }

// assignPorts replaces each zero port, consecutively from firstPort or at random if
// that is 0, and checks that all are free. A changed firstPort reassigns every port.
func assignPorts(firstPort int, nodePorts, shardPorts []int) (err error) {
	ports := slices.Concat(nodePorts, shardPorts)
	if firstPort != 0 && firstPort != ports[0] {
		clear(ports)
	}
	for index := range ports {
		switch {
		case ports[index] != 0:
		case firstPort != 0:
			ports[index] = max(firstPort, slices.Max(ports)+1)
		default:
			if ports[index], err = findFreePort(ports); err != nil {
				return err
			}
			continue // A second check would fail while a concurrently forked child holds the first one's socket.
		}
		if err := checkPortFree(ports[index]); err != nil {
			return fmt.Errorf("port %d is not available; stop the process that uses it or choose another --port: %w", ports[index], err)
		}
	}
	copy(shardPorts, ports[copy(nodePorts, ports):])
	return nil
}

func findFreePort(assigned []int) (int, error) {
	for range maxPortAttemptCount {
		port := minFreePort + rand.IntN(maxFreePort-minFreePort)
		if _, wasChosen := chosenPorts.LoadOrStore(port, nil); !wasChosen && !slices.Contains(assigned, port) && checkPortFree(port) == nil {
			return port, nil
		}
	}
	return 0, errors.New("no free loopback port was found")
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
