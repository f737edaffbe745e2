// Package stocksqlite runs connections of unmodified SQLite programs as child processes.
package stocksqlite

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Program is a way to use SQLite.
type Program string

// The programs. BetterSQLite needs `make test-agent`, which installs it.
const (
	Shell        Program = "sqlite3"
	Python       Program = "python"
	BetterSQLite Program = "better-sqlite3"
)

const endLine = "<end>"

// RunWithEach runs test in parallel for each program.
func RunWithEach(t *testing.T, test func(*testing.T, Program)) {
	for _, program := range []Program{Shell, Python, BetterSQLite} {
		t.Run(string(program), func(t *testing.T) {
			if program == BetterSQLite && os.Getenv("BILBERRY_TEST_JAVASCRIPT") == "" {
				t.Skip("needs Node.js and npm: run `make test-agent`")
			}
			t.Parallel()
			test(t, program)
		})
	}
}

// Connection is a process with one connection, which has no busy timeout. It is for one goroutine.
type Connection struct {
	t       testing.TB
	program Program
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
	hasher  *Connection
}

// Open starts program on path and runs statements. The process is killed when the test ends.
func Open(t testing.TB, program Program, path string, statements ...string) *Connection {
	t.Helper()
	_, source, _, _ := runtime.Caller(0)
	arguments := map[Program][]string{
		Shell:        {"sqlite3", "-batch", "-init", os.DevNull},
		Python:       {"python3", filepath.Join(filepath.Dir(source), "driver.py")},
		BetterSQLite: {"node", filepath.Join(filepath.Dir(source), "driver.js")},
	}[program]
	c := &Connection{t: t, program: program, command: exec.Command(arguments[0], append(arguments[1:], path)...)}
	input, inputErr := c.command.StdinPipe()
	output, outputErr := c.command.StdoutPipe()
	c.input, c.output, c.command.Stderr = input, bufio.NewReader(output), c.command.Stdout
	require.NoError(t, errors.Join(inputErr, outputErr, c.command.Start()))
	t.Cleanup(c.Kill)
	c.Run(statements...)
	return c
}

// Try runs statements, each of one line, without waiting between them. It returns their rows, and the first error.
func (c *Connection) Try(statements ...string) (rows []string, firstErr error) {
	terminator := "\n"
	if c.program == Shell {
		terminator = ";\n.print " + endLine + "\n"
	}
	go func() {
		var script strings.Builder
		for _, statement := range statements {
			script.WriteString(statement + terminator)
		}
		_, _ = io.WriteString(c.input, script.String()) // The read fails too.
	}()
	for index := 0; index < len(statements); {
		line, err := c.output.ReadString('\n')
		switch line = strings.TrimSuffix(line, "\n"); {
		case err != nil:
			return rows, fmt.Errorf("%s has ended after %q: %w", c.program, rows, err)
		case line == endLine:
			index++
		case !strings.HasPrefix(line, "Runtime error") && !strings.HasPrefix(line, "Parse error"):
			rows = append(rows, line)
		case firstErr == nil:
			firstErr = fmt.Errorf("%.100s: %s", statements[index], line)
		}
	}
	return rows, firstErr
}

// Run is Try for statements that must succeed.
func (c *Connection) Run(statements ...string) []string {
	c.t.Helper()
	rows, err := c.Try(statements...)
	require.NoError(c.t, err)
	return rows
}

// HashDatabase returns HashImage of every page, as SQLite itself reads them.
func (c *Connection) HashDatabase() string {
	c.t.Helper()
	if c.program != Shell {
		return c.Run(".hash")[0]
	}
	// The shell cannot read pages. Its connection is open, so the other one is never the last to close.
	if c.Run("PRAGMA schema_version"); c.hasher == nil {
		c.hasher = Open(c.t, Python, c.command.Args[len(c.command.Args)-1])
	}
	return c.hasher.Run(".hash-and-close")[0]
}

// HashImage returns the SHA-256 of a database in hexadecimal.
func HashImage(image []byte) string {
	sum := sha256.Sum256(image)
	return hex.EncodeToString(sum[:])
}

// Close closes the connection in the normal way.
func (c *Connection) Close() {
	c.t.Helper()
	require.NoError(c.t, c.input.Close())
	_ = c.command.Wait() // The shell's exit code says whether any statement has failed.
	c.Kill()
}

// Signal is safe for concurrent use.
func (c *Connection) Signal(signal syscall.Signal) { _ = c.command.Process.Signal(signal) } // It may have ended.

// Kill ends the process without closing the connection.
func (c *Connection) Kill() {
	c.Signal(syscall.SIGKILL)
	_ = c.command.Wait() // The error is the signal.
	if c.hasher != nil {
		c.hasher.Kill()
	}
}
