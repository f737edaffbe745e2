package cluster

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/node"
	"bilberry.dev/bilberry/internal/tools/simulation/trace"
)

// process is one run of a node.
type process struct {
	machine  *Machine
	number   int
	settings config.Config
	// lifetime ends when the process loses its access to disk, network and store.
	lifetime  context.Context
	terminate context.CancelFunc
	kill      func()
	exitErr   atomic.Pointer[error]
}

func (m *Machine) startProcess(ctx context.Context, number int, settings config.Config) *process {
	options, source := m.cluster.options, fmt.Sprintf("%s.%d", m.ID, number)
	endpoint := m.cluster.Network.NewEndpoint(m.ID)
	lifetime, endLifetime := context.WithCancel(context.WithoutCancel(ctx))
	running, terminate := context.WithCancel(lifetime)
	p := &process{machine: m, number: number, settings: settings, lifetime: lifetime, terminate: terminate}
	files := m.Disk.NewProcess(func(call memfs.Call) error {
		if err := p.delayFileCall(call); err != nil {
			return err
		}
		return options.BeforeFileCall(m, call)
	})
	// The goroutines of a killed node go on until they notice the cancellation, but can affect nothing.
	p.kill = sync.OnceFunc(func() {
		options.Trace.Mute(source)
		files.Kill()
		endpoint.Close()
		m.reportProcessChange(false)
		endLifetime()
	})
	m.reportProcessChange(true)
	environment := node.Environment{
		// A seed must not depend on the machine that runs it.
		Capacities:     resource.Capacities{CPUs: 4, MemoryBytes: 8 << 30, Descriptors: cmp.Or(m.cluster.options.Descriptors, 1<<16)},
		Clock:          m.readClock,
		ReadBoot:       m.readBoot,
		Listen:         endpoint.Listen,
		Dial:           m.cluster.withPeerCallObserver(withDialTimeout(endpoint.Dial)),
		StoreTransport: &storeTransport{process: p, source: source, next: m.cluster.Store.NewTransport(m.ID)},
		FS:             files,
	}
	environment.Capacities.WastedLogBytes = options.MaxWastedLogBytes
	environment.Capacities.Mappings = 1 << 16
	m.cluster.goroutines.Go(func() {
		defer p.kill()
		trace.RunAs(running, source, func(ctx context.Context) {
			if err := node.Run(ctx, settings, "simulation", environment); lifetime.Err() == nil {
				p.exitErr.Store(&err)
				options.Trace.Printf(source, "EXIT error=%v", err)
			}
		})
	})
	return p
}

func (m *Machine) reportProcessChange(isRunning bool) {
	if onChange := m.cluster.options.OnProcessChange; onChange != nil {
		onChange(m, isRunning)
	}
}

// GetExitError returns the error with which the last process that started has exited by itself, or nil.
func (m *Machine) GetExitError() error {
	if err := m.getProcess().exitErr.Load(); err != nil {
		return *err
	}
	return nil
}
