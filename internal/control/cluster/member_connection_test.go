package cluster

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const replicaID = "replica"

// sharedAddress is a URL whose new connections reach one of several processes of replicaID.
type sharedAddress struct {
	t       *testing.T
	store   *memstore.Store
	url     string
	current atomic.Pointer[peer.Server]
	caller  *Membership
}

type replicaProcess struct {
	server  *peer.Server
	lineage peer.Lineage
}

func newSharedAddress(t *testing.T) *sharedAddress {
	a := &sharedAddress{t: t, store: memstore.New()}
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		a.current.Load().ServeHTTP(writer, request)
	}))
	t.Cleanup(listener.Close)
	a.url, a.caller = listener.URL, a.newMembership(peer.NewLocation(a.store), peer.Address{Node: "caller"})
	return a
}

func (a *sharedAddress) newMembership(location *peer.Location, address peer.Address) *Membership {
	client := peer.NewClient(a.t.Context(), location, peer.ClientOptions{Transport: new(http.Transport), Secret: "secret"})
	return NewMembership(a.store, client, Record{Address: address, Version: formatgate.MinPeerFormat})
}

// startProcess makes the URL lead to a new process, which echoes the bytes of each connection.
func (a *sharedAddress) startProcess(predecessor peer.Lineage, isRegistered bool) replicaProcess {
	location := peer.NewLocation(a.store)
	process := replicaProcess{peer.NewServer(replicaID, "secret", location, http.NotFoundHandler()), location.SetPredecessor(predecessor)}
	process.server.HandleConnections(func(connection net.Conn) {
		_, _ = io.Copy(connection, connection)
		_ = connection.Close()
	})
	a.current.Store(process.server)
	if isRegistered {
		_, err := a.newMembership(location, peer.Address{Node: replicaID, URL: a.url}).Register(a.t.Context(), func(*Record) {})
		require.NoError(a.t, err)
	}
	return process
}

func (a *sharedAddress) dialReplica() net.Conn {
	connection, err := a.caller.Dial(a.t.Context(), replicaID)
	require.NoError(a.t, err)
	a.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// checkReplies returns what a recovery finds after one reply over each of connections.
func (a *sharedAddress) checkReplies(connections ...net.Conn) error {
	checkAddress := a.caller.WatchAddresses(a.t.Context(), []string{replicaID})
	for _, connection := range connections {
		require.NoError(a.t, exchangeByte(connection))
	}
	return checkAddress(replicaID)
}

func exchangeByte(connection net.Conn) error {
	_, err := connection.Write([]byte{1})
	if err == nil {
		_, err = io.ReadFull(connection, make([]byte, 1))
	}
	return err
}

func TestPeerRejectsMessagesOfAProcessThatIsReplacedAtTheSameAddress(t *testing.T) {
	for disk, isCloned := range map[string]bool{"empty disk": false, "cloned disk": true} {
		t.Run(disk, func(t *testing.T) {
			a := newSharedAddress(t)
			replaced, outdated := a.startProcess(nil, true), a.dialReplica()
			require.NoError(t, a.checkReplies(outdated))
			var predecessor peer.Lineage
			if isCloned {
				predecessor = replaced.lineage
			}
			a.startProcess(predecessor, true)
			current := a.dialReplica()
			require.ErrorContains(t, a.checkReplies(outdated, current), "process "+replaced.lineage[0]+" answers")
			require.ErrorIs(t, exchangeByte(outdated), net.ErrClosed)
			require.NoError(t, a.checkReplies(current))
		})
	}
}

func TestConnectionThatLeadsBackToAReplacedProcessDeliversNothing(t *testing.T) {
	a := newSharedAddress(t)
	replaced := a.startProcess(nil, true)
	a.startProcess(nil, true)
	require.NoError(t, exchangeByte(a.dialReplica()))
	a.current.Store(replaced.server)
	require.ErrorContains(t, exchangeByte(a.dialReplica()), "process "+replaced.lineage[0]+" answers")
}

func TestPeerAcceptsARestartedProcessBeforeAndAfterItsRegistration(t *testing.T) {
	a := newSharedAddress(t)
	first := a.startProcess(nil, true)
	require.NoError(t, a.checkReplies(a.dialReplica()))
	for _, isRegistered := range []bool{false, false, true} {
		a.startProcess(first.lineage, isRegistered)
		require.NoError(t, a.checkReplies(a.dialReplica()))
	}
}

// registerEarlierRelease stores record as a release without a lineage does, and returns a connection to its process.
func (a *sharedAddress) registerEarlierRelease(record Record) net.Conn {
	record.Address = peer.Address{Node: replicaID, URL: a.url}
	_, err := writeRecord(a.t.Context(), a.store, record, func(Record) error { return nil })
	require.NoError(a.t, err)
	local, remote := net.Pipe()
	a.t.Cleanup(func() { _ = local.Close() })
	go func() { _, _ = io.Copy(remote, remote) }()
	return memberConnection{Conn: local, membership: a.caller, address: record.Address}
}

func TestPeerOfAReleaseWithoutALineageIsAccepted(t *testing.T) {
	for _, record := range []Record{
		{Version: 1, MaxFormat: formatgate.CurrentFormat, ProcessID: "kept by a downgrade"},
		{Version: 2, MaxFormat: 2, ProcessID: "kept by a downgrade"},
		{Version: 3, MaxFormat: 3, ProcessID: "registered"},
	} {
		a := newSharedAddress(t)
		require.NoError(t, a.checkReplies(a.registerEarlierRelease(record)))
	}
}

func TestPeerRejectsAReplyThatPrecedesTheReplacementOfItsProcess(t *testing.T) {
	a := newSharedAddress(t)
	replaced, connection := a.startProcess(nil, true), a.dialReplica()
	checkAddress := a.caller.WatchAddresses(t.Context(), []string{replicaID})
	require.NoError(t, exchangeByte(connection))
	a.startProcess(nil, true)
	require.ErrorContains(t, checkAddress(replicaID), "process "+replaced.lineage[0]+" answers")
}

func TestPeerRejectsAReplacedProcessOfAReleaseWithoutALineage(t *testing.T) {
	a := newSharedAddress(t)
	outdated := a.registerEarlierRelease(Record{Version: 2, MaxFormat: 2})
	require.NoError(t, a.checkReplies(outdated))
	a.startProcess(nil, true)
	require.ErrorContains(t, a.checkReplies(outdated), "process of an earlier release answers")
}

func TestProcessDetectsItsReplacementBeforeFormat3(t *testing.T) {
	store, self := memstore.New(), Record{Address: peer.Address{Node: replicaID, URL: "http://replica.test"}}
	replaced := NewMembership(store, nil, self)
	for _, process := range []*Membership{replaced, NewMembership(store, nil, self)} {
		_, err := process.Register(t.Context(), func(*Record) {})
		require.NoError(t, err)
	}
	require.ErrorIs(t, replaced.WatchAddresses(t.Context(), []string{replicaID})(replicaID), ErrNodeIDInUse)
}
