// Package node assembles and runs one Bilberry node.
package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/inbound"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/acceptloss"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/faults"
	"bilberry.dev/bilberry/internal/control/health"
	"bilberry.dev/bilberry/internal/control/packcache"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/placement"
	"bilberry.dev/bilberry/internal/control/purge"
	"bilberry.dev/bilberry/internal/control/routing"
	"bilberry.dev/bilberry/internal/control/storeguard"
	"bilberry.dev/bilberry/internal/control/storeloss"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/control/usage"
	"bilberry.dev/bilberry/internal/control/verificationlog"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/server/api"
	"bilberry.dev/bilberry/internal/server/console"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/metrics"
	"bilberry.dev/bilberry/internal/server/operation"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

const (
	// maxHeaderBytes bounds the memory that a connection takes before it is authenticated.
	maxHeaderBytes    = 32 << 10
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 5 * time.Minute
)

// node holds what outlives an epoch.
type node struct {
	config  config.Config
	version string
	clock   *clock.Bounded
	// machineClock is what this node tells its peers, so that each of their readings is independent.
	machineClock  clock.Clock
	readBoot      func() clock.Boot
	timeRecorder  *timerecord.Recorder
	files         vfs.FS
	resources     resource.Account
	scheduler     *timeslice.Scheduler
	startedAt     time.Time
	store         *storeguard.Store
	record        *storeguard.Watch
	storeGate     *storeguard.Gate
	location      *peer.Location
	binding       *datadir.Binding
	membership    *cluster.Membership
	upgrade       cluster.FormatUpgrade
	router        *routing.Router
	placement     *placement.Policy
	reassigner    *failover.Reassigner
	detector      *health.Detector
	failover      *failover.Coordinator
	replication   *replication.Service
	blockCache    *blockcache.Cache
	packs         *packcache.Cache
	blockedLogs   *acceptloss.BlockedLogs
	storeCheck    storeCheck
	faults        *faults.Monitor
	rebuilder     *storeloss.Rebuilder
	knownPurges   purge.KnownTenants
	repeatedStop  <-chan struct{}
	usage         *usage.Service
	verifications *verificationlog.Log
	// requestLimits and operations are set before the first epoch starts.
	requestLimits *gateway.Limits
	operations    *operation.Runner

	current atomic.Pointer[runningEpoch]
	// lastTenants is the latest Manager, even if it is closed.
	lastTenants atomic.Pointer[tenant.Manager]
	// startupProblem is why there is no current epoch.
	startupProblem atomic.Pointer[string]
	// hasClosedListener keeps a probe on an open connection from contradicting a refused one.
	hasClosedListener atomic.Bool
}

// Run serves until ctx ends, then publishes the log's tail and seals it.
func Run(ctx context.Context, settings config.Config, version string, environment Environment) error {
	environment = environment.applyDefaults()
	dataDirectoryLock, err := datadir.Prepare(environment.FS, settings)
	if err != nil {
		return err
	}
	defer dataDirectoryLock.Close()
	tlsFiles, err := loadCertificates(settings, environment.Dial)
	if err != nil {
		return err
	}
	listener, err := environment.Listen(ctx, "tcp", settings.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()

	// Replication outlasts ctx, because sealing the log needs it.
	var services sync.WaitGroup
	defer services.Wait()
	lifetime, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServices()
	n, err := newNode(lifetime, settings, version, environment, tlsFiles)
	if err != nil {
		return err
	}
	defer n.startReports(lifetime, ctx.Done())()
	services.Go(func() { _ = n.replication.Run(lifetime) })
	go tlsFiles.watchFiles(lifetime) // A hung disk must not hold up the stop.
	services.Go(func() { n.propagateMarks(lifetime) })
	services.Go(func() {
		if n.storeGate.WaitUntilOpen(lifetime) == nil {
			services.Go(func() { n.membership.SampleClocks(lifetime) })
			services.Go(func() { n.membership.Directory.Run(lifetime) })
			services.Go(func() { n.upgrade.Run(lifetime) })
			services.Go(func() { n.record.Run(lifetime) })
			// A stop may wait minutes for requests that a hung disk blocks.
			services.Go(func() { n.faults.Run(lifetime) })
			services.Go(func() { n.probePeersAfterSteps(lifetime) })
			go n.membership.RegisterSuccessors(lifetime)
			n.failover.WatchSuccessors(lifetime)
		}
	})
	slog.Info("node is starting", "version", version, "settings", settings)
	return n.serve(ctx, tlsFiles.wrapListener(listener))
}

func newAccount(settings config.Config, environment Environment) resource.Account {
	account := resource.NewAccount(environment.Capacities)
	account.Disk = resource.NewMeteredPool(resource.Disk, resource.Meter{
		ReadFree: func() (int64, error) { return environment.FS.ReadFreeBytes(settings.DataDir) }, Floor: settings.MinFreeDiskBytes,
	})
	return account
}

func newNode(
	lifetime context.Context, settings config.Config, version string, environment Environment, tlsFiles *certificates,
) (*node, error) {
	n := &node{
		config: settings, version: version, files: environment.FS, startedAt: time.Now(),
		clock: clock.NewBounded(environment.Clock), machineClock: environment.Clock, repeatedStop: environment.RepeatedStop,
		resources: newAccount(settings, environment), readBoot: environment.ReadBoot,
	}
	n.scheduler = timeslice.NewScheduler(int(n.resources.Machine.CPUs), n.resources.CPU)
	n.startupProblem.Store(new("the node is starting"))
	storeOptions := settings.GetStoreOptions()
	storeOptions.Transport, storeOptions.OnServerTime = environment.StoreTransport, n.clock.ObserveStore
	store, err := objectstore.Open(lifetime, settings.StoreURL, storeOptions)
	if err != nil {
		return nil, err
	}
	if n.binding, err = datadir.LoadBinding(n.files, settings); err != nil {
		return nil, err
	}
	n.location = peer.NewLocation(store)
	n.record = n.newRecordWatch(store)
	n.store = storeguard.NewStore(store, n.record, func() bool { return n.storeGate.IsOpen() })
	n.timeRecorder = timerecord.NewRecorder(n.store, n.clock)
	self := cluster.Record{Address: peer.Address{Node: settings.NodeID, URL: settings.AdvertiseURL}, FailureDomain: settings.FailureDomain}
	n.storeGate = storeguard.NewGate(n.store)
	n.location.SetInheritedID(n.binding.GetState().LocationID)
	n.binding.ContinueLineage(n.location)
	n.membership = cluster.NewMembership(n.store, peer.NewClient(lifetime, n.location, peer.ClientOptions{
		Transport: tlsFiles,
		DialTCP:   environment.Dial,
		GetTLS:    tlsFiles.getPeerTLS,
		Secret:    settings.ClusterSecret,
	}), self)
	n.membership.OnPeerTime = n.clock.ObservePeer
	n.upgrade.Membership, n.upgrade.RaiseMinFormat = n.membership, n.record.RaiseMinFormat
	n.blockedLogs = acceptloss.NewBlockedLogs(lifetime, n.store)
	n.placement, n.detector = placement.NewPolicy(n.membership), health.NewDetector(settings.NodeID, n.membership)
	n.reassigner = failover.NewReassigner(n.store, n.membership, n.placement)
	n.membership.ClaimDormant = n.reassigner.ClaimDormantTenant
	n.router = routing.NewRouter(n.store, n.membership, n.reassigner, settings.FailoverTimeout)
	n.blockCache = blockcache.New(n.resources.Machine.PlanMemory().BlockCacheBytes)
	n.packs = packcache.New(n.store, n.membership, n.blockCache)
	n.failover = n.newCoordinator()
	n.replication, err = n.newReplication(lifetime)
	n.faults, n.rebuilder = n.newFaultMonitor(), n.newRebuilder()
	return n, err
}

func (n *node) newCoordinator() *failover.Coordinator {
	return &failover.Coordinator{
		Prepare:            n.packs.Prefetch,
		CheckStoreIsActive: n.record.GetRefusal,
		CheckSegments:      n.newSegmentCheck(nil),
		Store:              n.store,
		Members:            n.membership,
		Directory:          n.membership.Directory,
		Reassigner:         n.reassigner,
		Clock:              n.clock.Now,
		SuspectTimeout:     n.config.SuspectTimeout,
		FailoverTimeout:    n.config.FailoverTimeout,
		GCGrace:            n.config.GCGrace,
		Recover: func(ctx context.Context, id chain.StreamID) error {
			_, err := n.replication.Recover(ctx, id, false)
			return err
		},
	}
}

func (n *node) newReplication(lifetime context.Context) (*replication.Service, error) {
	settings := n.config
	return replication.NewService(replication.Options{
		FS:                   n.files,
		Disk:                 n.resources.Disk,
		DiskReserveBytes:     settings.MinFreeDiskBytes,
		MaxRetainedBytes:     settings.MaxLogBytes,
		CompactedTxid:        n.readCompactedTxid,
		CheckIsCompacted:     n.checkIsCompacted,
		Clock:                n.clock.Now,
		TimeRecorder:         n.timeRecorder,
		NodeID:               settings.NodeID,
		Directory:            settings.DataDir,
		Store:                n.storeGate,
		ReplicaCount:         settings.LogReplicas,
		SuspectTimeout:       settings.SuspectTimeout,
		CommitInterval:       settings.CommitInterval,
		Dial:                 n.membership.Dial,
		Candidates:           func() []string { return n.membership.ListReplicaCandidates(lifetime) },
		FindMisplacedReplica: n.membership.FindMisplacedReplica,
		IsRemoved:            n.membership.IsRemoved,
		IsRunning:            n.membership.IsRunning,
		WatchAddresses:       n.membership.WatchAddresses,
		OnNoQuorum:           n.blockedLogs.AddReport,
		OnSealed: func(id chain.StreamID, epoch uint64, silentSince time.Time) {
			n.record.RequestCheck() // The owner may have seen a frozen record.
			if n.storeGate.WaitUntilOpen(lifetime) == nil {
				n.failover.HandleSeal(lifetime, id, epoch, silentSince)
			}
		},
	})
}

// readCompactedTxid implements replication.Options.CompactedTxid.
func (n *node) readCompactedTxid(ctx context.Context, id chain.TenantID) (chain.Txid, error) {
	return catalog.ReadCompactedTxid(ctx, n.storeGate, id)
}

// serve answers requests and runs epochs until ctx ends or either fails permanently.
func (n *node) serve(ctx context.Context, listener net.Listener) error {
	var publicHandler *api.Handler
	serveAPI := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { publicHandler.ServeHTTP(writer, request) })
	publicHandler = api.NewHandler(api.Options{
		FS:           n.files,
		Backend:      backend{n},
		Clock:        n.clock.Now,
		ExpiryClock:  n.clock.GetExpiryTime,
		Config:       n.config,
		Resources:    n.resources,
		Scheduler:    n.scheduler,
		RepeatedStop: n.repeatedStop,
		Membership:   n.membership,
		BucketKey:    n.store.BucketKey,
		GetCluster:   n.binding.GetClusterRecord,
		Metrics:      metrics.NewExporter(n.collectMetrics),
		Console:      console.NewHandler(console.Options{API: serveAPI, AdminToken: n.config.AdminToken, ClusterSecret: n.config.ClusterSecret}),
	})
	defer publicHandler.Close()
	n.requestLimits, n.operations = publicHandler.Gateway.Limits, publicHandler.Operations
	closer := &connectionCloser{Handler: n.addPeerRoutes(publicHandler)}
	server := &http.Server{
		Handler: closer, MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
	}
	defer server.Close()
	server.RegisterOnShutdown(n.router.Close)
	server.RegisterOnShutdown(n.reassigner.Close)
	inbound.Attach(server, n.resources.Connections)

	serving, stopServing := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopServing(nil)
	go func() {
		if err := server.Serve(listener); !n.hasClosedListener.Load() && !errors.Is(err, http.ErrServerClosed) {
			stopServing(err)
		}
	}()
	defer context.AfterFunc(ctx, func() {
		slog.Info("node is stopping")
		n.stopRequests(serving, server, listener, closer, publicHandler)
		stopServing(nil)
	})()
	switch err := n.runEpochs(serving); {
	case err != nil:
		return err
	case ctx.Err() == nil:
		return context.Cause(serving)
	}
	err := n.sealRemainingLog(context.WithoutCancel(ctx))
	if n.membership.Self().Draining {
		err = errors.Join(err, n.replication.FreezeCopies(context.WithoutCancel(ctx)))
	}
	return err
}

func (n *node) addPeerRoutes(publicHandler *api.Handler) http.Handler {
	peers := peer.NewServer(n.config.NodeID, n.config.ClusterSecret, n.location, publicHandler)
	peers.HandleConnections(n.serveReplication)
	n.membership.HandleProbes(peers, n.getProbeStatus)
	n.membership.HandleAliasProbes(peers)
	n.reassigner.HandlePeers(peers)
	n.detector.HandlePeers(peers)
	n.newListing().HandlePeers(peers)
	advanceMarkMethod.Handle(peers, n.advanceMark)
	n.rebuilder.HandlePeers(peers)
	n.packs.HandlePeers(peers)
	n.usage.HandlePeers(peers)
	n.verifications.HandlePeers(peers)
	tenant.HandlePeers(peers, n.getManager)
	purge.HandlePeers(peers, n.getPurgeService)
	tenant.HandleDirectoryPeers(peers, n.membership.Directory, n.getManager)
	publicHandler.HandlePeers(peers)
	return peers
}

func (n *node) getManager() (*tenant.Manager, error) {
	if current := n.current.Load(); current != nil {
		return current.Tenants, nil
	}
	return nil, n.newNotReadyError()
}

func (n *node) newNotReadyError() error {
	return failure.Errorf(failure.Unavailable, "node %s is not ready: %s", n.config.NodeID, *n.startupProblem.Load())
}
