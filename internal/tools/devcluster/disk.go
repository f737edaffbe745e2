package devcluster

import (
	"fmt"
	"os"
)

// EraseDisk empties the data directory of a stopped process.
func (p *Process) EraseDisk() error { return p.runWhileStopped(p.resetDataDirectory) }

// CopyDisk copies the data directory of a stopped process into destination.
func (p *Process) CopyDisk(destination string) error {
	return p.runWhileStopped(func() error { return os.CopyFS(destination, os.DirFS(p.DataDir)) })
}

// RestoreDisk replaces the data directory of a stopped process by a result of CopyDisk.
func (p *Process) RestoreDisk(source string) error {
	return p.runWhileStopped(func() error {
		if _, err := os.ReadDir(source); err != nil {
			return err
		}
		if err := p.resetDataDirectory(); err != nil {
			return err
		}
		return os.CopyFS(p.DataDir, os.DirFS(source))
	})
}

func (p *Process) resetDataDirectory() error {
	if err := os.RemoveAll(p.DataDir); err != nil {
		return err
	}
	return os.Mkdir(p.DataDir, 0o700)
}

func (p *Process) runWhileStopped(operation func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.IsRunning() {
		return fmt.Errorf("%s is running; kill or stop it before using its data directory", p.ID)
	}
	return operation()
}
