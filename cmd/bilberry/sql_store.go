package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pastsql"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// The limits of SQL that runs in this process, where no other tenant needs protection.
const (
	localCacheBytes    = 512 << 20
	localHeapBytes     = 1 << 30
	localResponseBytes = 1 << 30
	localTempBytes     = 1 << 40
	localTimeout       = 24 * time.Hour
)

// localDatabase answers a client's SQL requests in this process, so that scripts behave as they do on a node.
type localDatabase struct {
	*pastsql.Database
	server *hrana.Server
}

// openStoredDatabase reads the tenant name at point from the object store alone.
func openStoredDatabase(command *cobra.Command, name string, point chain.Point) (*localDatabase, error) {
	store, clocks, err := openStoreWithClocks(command)
	if err != nil {
		return nil, err
	}
	pages, current, err := openStoredPages(command, store, clocks, name, point)
	if err != nil {
		return nil, convertErrorKey(store, catalog.ExplainNameReuse(command.Context(), store, name, point, err))
	}
	if position := pages.Position(); point.Txid == nil {
		printNotice(command, "Reading txid %d, committed at %s", position.Txid, formatTime(position.Time.AsTime()))
	}
	timeout, _ := command.Flags().GetDuration("timeout") // It fails only for an undefined flag.
	options := engine.Options{TempDirectory: os.TempDir(), Limits: engine.Limits{
		QueryTimeout: cmp.Or(timeout, localTimeout), TransactionTimeout: localTimeout,
		MemoryBytes: localHeapBytes, MaxTempBytes: localTempBytes,
	}}
	options.IsCaptured = current.IsCapturedTxid
	options.RefusesDoubleQuotedStrings = func() bool { return current.RefusesDoubleQuotedStringsAt(pages.Position().Txid) }
	return &localDatabase{
		Database: pastsql.Open(pages, options, context.Context.Err),
		server:   hrana.NewServer(hrana.Options{StreamTimeout: localTimeout, MaxResponseBytes: localResponseBytes}),
	}, nil
}

func openStoredPages(
	command *cobra.Command, store objectstore.Store, clocks restore.Clocks, name string, point chain.Point,
) (*restore.Pages, *manifest.Manifest, error) {
	ctx, stopProgressBar := startProgressBar(command)
	defer stopProgressBar()
	ctx = objectstore.WithUrgentReads(ctx)
	reader, err := openBackup(ctx, store, clocks, name)
	if err != nil {
		return nil, nil, err
	}
	options := restore.PageOptions{Cache: blockcache.New(localCacheBytes), MayRestoreFully: true}
	go reader.PrefetchPoint(command.Context(), point, options)
	position, err := reader.Resolve(ctx, point)
	if err != nil {
		return nil, nil, restore.BoundCandidates(err, restore.UnknownLastTxid)
	}
	pages, err := reader.OpenPages(ctx, position, options)
	return pages, reader.Manifest(), err
}

// RoundTrip implements http.RoundTripper for pipeline requests.
func (d *localDatabase) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err = errors.Join(err, request.Body.Close()); err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	err = d.server.ServeBody(request.Context(), recorder, body, hrana.Format{}, hrana.Target{
		ReadOnly: true, Memory: new(resource.Allowance), Decoding: new(timeslice.Task), OpenSession: d.OpenSession,
	})
	if err != nil {
		hrana.WriteError(recorder, err)
	}
	response := recorder.Result()
	response.Request = request
	return response, nil
}

// Close ends the streams and removes any temporary file.
func (d *localDatabase) Close() error {
	d.server.Close()
	return d.Database.Close()
}
