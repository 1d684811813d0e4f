//! Measuring a picture by its header, and making a preview of it.

use image::codecs::jpeg::JpegEncoder;
use image::metadata::Orientation;
use image::{DynamicImage, ImageDecoder, ImageReader, Limits, Rgb, RgbImage};
use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use zune_jpeg::zune_core::options::DecoderOptions;
use zune_jpeg::{ImageInfo, JpegDecoder};

/// A picture of no more than this is its own preview.
pub const SMALL_BYTES: u64 = 8 << 10;
/// A picture is not decoded if it would take more memory, or its file is larger. A 16-megapixel photograph just fits.
const MOST_DECODED_BYTES: u64 = 48 << 20;
const MOST_FILE_BYTES: u64 = 16 << 20;
const PREVIEW_PIXELS: u32 = 256;
const PREVIEW_QUALITY: u8 = 60;

/// The width and the height of a PNG, JPEG, GIF or WebP, as it stands upright. Nothing is decoded.
pub fn measure(path: &Path) -> Option<(u32, u32)> {
    let Some(jpeg) = jpeg_header(path) else {
        let size = imagesize::size(path).ok()?;
        return size.width.try_into().ok().zip(size.height.try_into().ok());
    };
    use Orientation::{Rotate90, Rotate90FlipH, Rotate270, Rotate270FlipH};
    match jpeg.exif_data.as_deref().and_then(Orientation::from_exif_chunk) {
        Some(Rotate90 | Rotate270 | Rotate90FlipH | Rotate270FlipH) => Some((jpeg.height.into(), jpeg.width.into())),
        _ => Some((jpeg.width.into(), jpeg.height.into())),
    }
}

fn jpeg_header(path: &Path) -> Option<ImageInfo> {
    let options = DecoderOptions::default().set_strict_mode(false).set_max_width(usize::MAX).set_max_height(usize::MAX);
    let mut decoder = JpegDecoder::new_with_options(BufReader::new(File::open(path).ok()?), options);
    decoder.decode_headers().ok().and(decoder.info())
}

/// A small, upright JPEG of a PNG or a JPEG. None for anything else, and for one that is broken or too large to decode.
pub fn preview(path: &Path) -> Option<Vec<u8>> {
    let file = File::open(path).ok().filter(|file| file.metadata().is_ok_and(|it| it.len() <= MOST_FILE_BYTES))?;
    let (mut reader, mut limits) =
        (ImageReader::new(BufReader::new(file)).with_guessed_format().ok()?, Limits::default());
    limits.max_alloc = Some(MOST_DECODED_BYTES);
    reader.limits(limits);
    // A progressive JPEG also keeps a coefficient of two bytes for each sample, which `max_alloc` does not count.
    let times = if jpeg_header(path).is_some_and(|it| it.sof.is_progressive()) { 3 } else { 1 };
    let mut decoder = reader.into_decoder().ok().filter(|it| it.total_bytes() <= MOST_DECODED_BYTES / times)?;
    let orientation = decoder.orientation().ok()?;
    let picture = DynamicImage::from_decoder(decoder).ok()?;
    let mut small = picture.thumbnail(PREVIEW_PIXELS.min(picture.width()), PREVIEW_PIXELS.min(picture.height()));
    small.apply_orientation(orientation);
    // A JPEG cannot be transparent, and diagrams are drawn for white paper.
    let small = small.into_rgba8();
    let on_white = RgbImage::from_fn(small.width(), small.height(), |x, y| {
        let [red, green, blue, alpha] = small.get_pixel(x, y).0.map(u32::from);
        Rgb([red, green, blue].map(|it| (255 - (255 - it) * alpha / 255) as u8))
    });
    let mut jpeg = Vec::new();
    JpegEncoder::new_with_quality(&mut jpeg, PREVIEW_QUALITY).encode_image(&on_white).ok().map(|()| jpeg)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn saved(picture: impl Into<DynamicImage>) -> tempfile::NamedTempFile {
        let file = tempfile::NamedTempFile::new().unwrap();
        picture.into().save_with_format(file.path(), image::ImageFormat::Png).unwrap();
        file
    }

    #[test]
    fn a_preview_is_small_and_on_white() {
        let file = saved(image::RgbaImage::new(1000, 500));
        let preview = image::load_from_memory(&preview(file.path()).unwrap()).unwrap().into_rgb8();
        assert_eq!((preview.dimensions(), preview.get_pixel(9, 9).0), ((256, 128), [255; 3]));
    }

    /// A plain grey JPEG. `frame` says how it is coded, and `turn` is its camera's note. Fill bytes stand before each marker.
    fn photograph([width, height]: [u16; 2], frame: u8, turn: u8) -> tempfile::NamedTempFile {
        let segment =
            |kind, body: &[u8]| [&[0xff, 0xff, 0xff, kind], &(body.len() as u16 + 2).to_be_bytes()[..], body].concat();
        let exif = [&b"Exif\0\0MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0"[..], &[turn], &[0; 6]].concat();
        let size = [&[8][..], &height.to_be_bytes(), &width.to_be_bytes(), &[1, 1, 0x11, 0]].concat();
        let tables = [0, 0x10].map(|kind| [&[kind, 1][..], &[0; 16]].concat()).concat();
        let parts = [
            vec![0xff, 0xd8],
            segment(0xe1, &exif),
            segment(0xdb, &[&[0][..], &[1; 64]].concat()),
            segment(frame, &size),
            segment(0xc4, &tables),
            segment(0xda, &[1, 1, 0, 0, if frame == BASELINE { 63 } else { 0 }, 0]),
            vec![0; usize::from(width) * usize::from(height) / 256],
            vec![0xff, 0xd9],
        ];
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), parts.concat()).unwrap();
        file
    }

    const BASELINE: u8 = 0xc0;
    const PROGRESSIVE: u8 = 0xc2;

    #[test]
    fn a_photograph_is_measured_as_it_stands_upright() {
        for turn in 1..=8 {
            let file = photograph([1600, 1200], BASELINE, turn);
            assert_eq!(measure(file.path()), Some(if turn < 5 { (1600, 1200) } else { (1200, 1600) }));
        }
    }

    #[test]
    fn the_coefficients_of_a_progressive_photograph_count_as_its_memory() {
        let has_preview = |size, frame| preview(photograph(size, frame, 1).path()).is_some();
        assert!(has_preview([1600, 1200], PROGRESSIVE) && has_preview([4800, 4000], BASELINE));
        assert!(!has_preview([4800, 4000], PROGRESSIVE));
    }

    #[test]
    fn an_oversized_picture_is_measured_and_not_decoded() {
        let file = saved(image::GrayImage::new(8000, 7000));
        assert_eq!((measure(file.path()), preview(file.path())), (Some((8000, 7000)), None));
    }
}
