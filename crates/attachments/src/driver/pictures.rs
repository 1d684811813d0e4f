//! Measuring a picture by its header, and making a preview of it.

use image::codecs::jpeg::JpegEncoder;
use image::{DynamicImage, ImageDecoder, ImageReader, Limits, Rgb, RgbImage};
use std::fs::File;
use std::io::BufReader;
use std::path::Path;

/// A picture of no more than this is its own preview.
pub const SMALL_BYTES: u64 = 8 << 10;
/// A picture is not decoded if it would take more memory, or its file is larger. A 16-megapixel photograph just fits.
const MOST_DECODED_BYTES: u64 = 48 << 20;
const MOST_FILE_BYTES: u64 = 16 << 20;
const PREVIEW_PIXELS: u32 = 256;
const PREVIEW_QUALITY: u8 = 60;

/// The width and the height of a PNG, JPEG, GIF or WebP. Nothing is decoded.
pub fn measure(path: &Path) -> Option<(u32, u32)> {
    let size = imagesize::size(path).ok()?;
    size.width.try_into().ok().zip(size.height.try_into().ok())
}

/// A small, upright JPEG of a PNG or a JPEG. None for anything else, and for one that is broken or too large to decode.
pub fn preview(path: &Path) -> Option<Vec<u8>> {
    let file = File::open(path).ok().filter(|file| file.metadata().is_ok_and(|it| it.len() <= MOST_FILE_BYTES))?;
    let (mut reader, mut limits) =
        (ImageReader::new(BufReader::new(file)).with_guessed_format().ok()?, Limits::default());
    limits.max_alloc = Some(MOST_DECODED_BYTES);
    reader.limits(limits);
    let mut decoder = reader.into_decoder().ok().filter(|it| it.total_bytes() <= MOST_DECODED_BYTES)?;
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

    #[test]
    fn an_oversized_picture_is_measured_and_not_decoded() {
        let file = saved(image::GrayImage::new(8000, 7000));
        assert_eq!((measure(file.path()), preview(file.path())), (Some((8000, 7000)), None));
    }
}
