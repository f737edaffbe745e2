package emulator

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

const maxPartNumber = 10_000

// multipartUploads holds the incomplete uploads by id. They do not survive a restart.
// Bilberry makes none; other tools that are measured on the emulator do.
type multipartUploads struct {
	mutex sync.Mutex
	byID  map[string]*multipartUpload
}

type multipartUpload struct {
	name    string
	headers map[string]string
	parts   map[int]*diskstore.Object
}

type completedPart struct {
	PartNumber int
	ETag       string
}

func (x *exchange) selectMultipartOperation() (method string, operation func() error) {
	switch verb := x.request.Method; {
	case verb == http.MethodPost && x.query.Has("uploads"):
		return objectstore.MethodPut, x.createUpload
	case verb == http.MethodPost:
		return objectstore.MethodPut, x.completeUpload
	case verb == http.MethodPut:
		return objectstore.MethodPut, x.uploadPart
	case verb == http.MethodDelete:
		return objectstore.MethodDelete, x.abortUpload
	}
	return "", nil
}

func (x *exchange) createUpload() error {
	id, uploads := rand.Text(), &x.server.uploads
	uploads.mutex.Lock()
	if uploads.byID == nil {
		uploads.byID = map[string]*multipartUpload{}
	}
	uploads.byID[id] = &multipartUpload{x.getName(x.key), selectStoredHeaders(x.request.Header), map[int]*diskstore.Object{}}
	uploads.mutex.Unlock()
	type InitiateMultipartUploadResult struct {
		Bucket, Key string
		UploadID    string `xml:"UploadId"`
	}
	return x.writeXML(http.StatusOK, InitiateMultipartUploadResult{x.bucket, x.key, id})
}

// updateUpload runs update on the request's upload under the mutex.
func (x *exchange) updateUpload(update func(*multipartUpload) error) error {
	x.server.uploads.mutex.Lock()
	defer x.server.uploads.mutex.Unlock()
	upload := x.server.uploads.byID[x.query.Get("uploadId")]
	if upload == nil || upload.name != x.getName(x.key) {
		return newS3Error(http.StatusNotFound, "NoSuchUpload", "the upload does not exist")
	}
	return update(upload)
}

func (x *exchange) uploadPart() error {
	number, err := strconv.Atoi(x.query.Get("partNumber"))
	if err != nil || number < 1 || number > maxPartNumber {
		return newS3Error(http.StatusBadRequest, "InvalidArgument", "partNumber must be 1 to %d", maxPartNumber)
	}
	part, err := x.receiveObject()
	if err != nil {
		return err
	}
	obsolete := part
	err = x.updateUpload(func(upload *multipartUpload) error {
		obsolete, upload.parts[number] = upload.parts[number], part
		return nil
	})
	if obsolete != nil {
		x.server.objects.Discard(obsolete)
	}
	if err != nil {
		return err
	}
	return x.acknowledgeUpload(part)
}

func (x *exchange) completeUpload() error {
	var document struct {
		Parts []completedPart `xml:"Part"`
	}
	if err := readXMLBody(x.request, &document); err != nil {
		return err
	}
	var object *diskstore.Object
	err := x.updateUpload(func(upload *multipartUpload) (err error) {
		if object, err = upload.takeParts(document.Parts); err != nil {
			return err
		}
		return x.removeUpload(upload)
	})
	if err == nil {
		err = x.storeObject(object)
	}
	if err != nil {
		return err
	}
	type CompleteMultipartUploadResult struct{ Bucket, Key, ETag string }
	return x.writeXML(http.StatusOK, CompleteMultipartUploadResult{x.bucket, x.key, object.ETag})
}

// takeParts moves the selected parts into one object without copying their content.
func (u *multipartUpload) takeParts(selected []completedPart) (*diskstore.Object, error) {
	if len(selected) == 0 {
		return nil, newS3Error(http.StatusBadRequest, "MalformedXML", "the request lists no part")
	}
	object, etags := &diskstore.Object{Headers: u.headers}, []byte{}
	for index, listed := range selected {
		part := u.parts[listed.PartNumber]
		if part == nil || !isSameETag(part.ETag, listed.ETag) || index > 0 && listed.PartNumber <= selected[index-1].PartNumber {
			return nil, newS3Error(http.StatusBadRequest, "InvalidPart", "part %d is absent, out of order or has another ETag", listed.PartNumber)
		}
		object.Extents, etags = append(object.Extents, part.Extents...), append(etags, part.ETag...)
	}
	for _, listed := range selected {
		delete(u.parts, listed.PartNumber)
	}
	object.ETag = fmt.Sprintf(`"%x-%d"`, xxh3.Hash128(etags).Bytes(), len(selected))
	return object, nil
}

// removeUpload is an update for updateUpload that discards upload and its remaining parts.
func (x *exchange) removeUpload(upload *multipartUpload) error {
	for _, part := range upload.parts {
		x.server.objects.Discard(part)
	}
	delete(x.server.uploads.byID, x.query.Get("uploadId"))
	return nil
}

func (x *exchange) abortUpload() error {
	if err := x.updateUpload(x.removeUpload); err != nil {
		return err
	}
	return x.writeStatus(http.StatusNoContent)
}
