package driver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

const outputFileName = "restored.db"

// storedObject is an object that a restore read.
type storedObject struct {
	Key  string `json:"key"`
	Kind string `json:"kind"`
}

func encodePoint(point history.Point) url.Values {
	switch {
	case point.Mark != "":
		return url.Values{"mark": {point.Mark}}
	case point.Txid != nil:
		return url.Values{"txid": {strconv.FormatInt(*point.Txid, 10)}}
	case point.Timestamp != nil:
		return url.Values{"timestamp": {point.Timestamp.Format(time.RFC3339Nano)}}
	}
	return nil
}

func (d *Driver) exportTenant(ctx context.Context, t *tenant) *history.Event {
	return d.fetchFile(ctx, t, history.Event{Kind: history.KindExport}, "/export")
}

func (d *Driver) downloadPoint(ctx context.Context, t *tenant, point history.Point) *history.Event {
	return d.fetchFile(ctx, t, history.Event{Kind: history.KindDownload, Point: point}, "/download?"+encodePoint(point).Encode())
}

func (d *Driver) fetchFile(ctx context.Context, t *tenant, event history.Event, suffix string) *history.Event {
	node := d.drawNode(ctx)
	event.Node = node.ID
	return d.recordCall(t, event, func(event *history.Event) error {
		content, header, err := d.sendRequest(ctx, node, http.MethodGet, t.getPath()+suffix, nil)
		if err != nil {
			return err
		}
		path := filepath.Join(d.ScratchDirectory, fmt.Sprintf("fetched-%d.db", d.sequence.Add(1)))
		defer os.Remove(path)
		reply := &event.Reply
		reply.Checksum = header.Get("Bilberry-Checksum")
		reply.Txid, err = strconv.ParseInt(header.Get("Bilberry-Txid"), 10, 64)
		err = errors.Join(err, reply.Timestamp.UnmarshalText([]byte(header.Get("Bilberry-Timestamp"))), os.WriteFile(path, content, 0o600))
		if err == nil {
			reply.File, reply.Ledger = model.InspectFile(path)
		}
		return err
	})
}

func (d *Driver) restorePoint(ctx context.Context, t *tenant, point history.Point) *history.Event {
	event, _ := d.restoreWithObjects(ctx, t, point)
	return event
}

// restoreWithObjects runs `bilberry restore`, which has access only to the store.
func (d *Driver) restoreWithObjects(ctx context.Context, t *tenant, point history.Point) (*history.Event, []storedObject) {
	var listing struct {
		Objects []storedObject `json:"objects"`
	}
	event := d.recordCall(t, history.Event{Kind: history.KindRestore, Point: point}, func(event *history.Event) error {
		directory, err := os.MkdirTemp(d.ScratchDirectory, "restore-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		output, restoreErr := d.runRestoreCommand(ctx, directory, t.name, point)
		entries, err := os.ReadDir(directory)
		for _, entry := range entries {
			if restoreErr != nil || entry.Name() != outputFileName {
				event.Reply.LeftoverFiles = append(event.Reply.LeftoverFiles, entry.Name())
			}
		}
		if err := errors.Join(restoreErr, err); err != nil {
			return err
		}
		event.Reply.File, event.Reply.Ledger = model.InspectFile(filepath.Join(directory, outputFileName))
		return errors.Join(json.Unmarshal(output, &event.Reply), json.Unmarshal(output, &listing))
	})
	return event, listing.Objects
}

func (d *Driver) runRestoreCommand(ctx context.Context, directory, name string, point history.Point) ([]byte, error) {
	arguments := []string{"restore", name, "--output", outputFileName}
	for flag, values := range encodePoint(point) {
		arguments = append(arguments, "--"+flag, values[0])
	}
	return d.runStoreCommand(ctx, directory, arguments...)
}

// runStoreCommand runs a subcommand that has access only to the store, and returns its JSON output.
func (d *Driver) runStoreCommand(ctx context.Context, directory string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, d.LivenessTimeout)
	defer cancel()
	store := d.Cluster.Store
	command := exec.CommandContext(ctx, d.Binary, append(arguments, "--json", "--store", store.URL)...)
	command.Dir, command.Env = directory, append(os.Environ(), "GOMAXPROCS=1")
	if store.AccessKeyID != "" {
		command.Env = slices.Concat(command.Env, store.ListEnvironment(), []string{"AWS_SESSION_TOKEN="})
	}
	output, err := command.Output()
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok {
		// Log lines may precede the error.
		return nil, decodeError(exitErr.Error(), exitErr.Stderr[max(0, bytes.LastIndex(exitErr.Stderr, []byte("\n{"))):])
	}
	return output, err
}
